name: tessera
arch: ${ARCH}
version: ${VERSION}
section: net
maintainer: Tessera Drive maintainers <maintainers@tessera.example>
description: Replicated file storage and directory sync
license: Apache-2.0
depends: [passwd]
scripts:
  postinstall: deploy/postinstall.sh
contents:
  - {src: "dist/staging/linux-${ARCH}/tessera", dst: /usr/bin/tessera, expand: true}
  - {src: deploy/systemd/tessera-server@.service, dst: /usr/lib/systemd/system/tessera-server@.service}
  - {src: deploy/systemd/tessera-cache.service, dst: /usr/lib/systemd/system/tessera-cache.service}
  - {src: deploy/systemd/tessera-sync@.service, dst: /usr/lib/systemd/user/tessera-sync@.service}
  - {src: dist/staging/completion.bash, dst: /usr/share/bash-completion/completions/tessera}
  - {src: dist/staging/completion.zsh, dst: /usr/share/zsh/vendor-completions/_tessera}
  - {src: dist/staging/completion.fish, dst: /usr/share/fish/vendor_completions.d/tessera.fish}
  - {src: LICENSE, dst: /usr/share/doc/tessera/copyright}
  - {src: README.md, dst: /usr/share/doc/tessera/README.md}
  - {src: CHANGELOG.md, dst: /usr/share/doc/tessera/CHANGELOG.md}
  - {src: docs, dst: /usr/share/doc/tessera/docs, type: tree}
  - {src: deploy/monitoring, dst: /usr/share/tessera/monitoring, type: tree}
  - {dst: /etc/tessera, type: dir}
