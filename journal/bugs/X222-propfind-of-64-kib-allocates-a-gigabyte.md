# X222: a `PROPFIND` of 62 kB allocates a gigabyte

An independent test of the connectors found it. Three concurrent requests took a gateway from 54 MiB to 3 GB.

Each decoded element got its own escaped copy of one long XML namespace, and the number of elements was limited only afterwards. A first pass over the tokens now limits the names to 4,096 and their namespaces to 128 KiB in total.
`TestBodyIsRefusedBeforeItsNamespacesAreExpanded` shows it, and the script's three requests raised the gateway from 55 to 56 MiB. The cost is that pass, which was not measured.
