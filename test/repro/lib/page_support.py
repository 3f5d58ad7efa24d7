"""Drives the browser interface by conditions and without the pointer, so that a loaded machine changes no outcome."""
from lib.access_support import *

PAGE_TIMEOUT_S = 90
DIALOG = "dialog[open]"


class Project:
    """The namespace of create_project, with a browser that is not signed in."""

    def __init__(self, cluster: Cluster, browser: Browser) -> None:
        self.cluster, self.browser = cluster, browser
        self.ana, self.ben, self.namespace = create_project(cluster)
        self.prefix = f"/v1/namespaces/{self.namespace}"

    def wait_for_expression(self, expression: str) -> None:
        def is_true() -> bool:
            with contextlib.suppress(RuntimeError):  # A navigation destroys the context.
                return self.browser.evaluate_script(f"Boolean({expression})")
            return False
        assert is_true_within(is_true, PAGE_TIMEOUT_S), f"setup: timeout after {PAGE_TIMEOUT_S} s: {expression}: {self.browser.get_text()[:600]!r}"

    def read_text(self, expected_text: str, selector: str = "main") -> str:
        """Return the text of the last element that matches selector, on one line, once it contains expected_text."""
        self.browser.wait_for_text(expected_text, selector, PAGE_TIMEOUT_S)
        return " ".join(self.browser.get_text(selector).split())

    def activate_control(self, label: str, selector: str = "body") -> None:
        """Activate the first control with label in the last element that matches selector."""
        self.wait_for_expression(f"""[...[...document.querySelectorAll({json.dumps(selector)})].at(-1).querySelectorAll('button, a, input')].some((control) =>
            (control.ariaLabel ?? control.textContent).trim() === {json.dumps(label)} && !control.ariaBusy && (control.click(), true))""")

    def open_route(self, route: str) -> None:
        self.browser.evaluate_script("document.querySelector('main')?.remove()")
        self.browser.send_command("Page.navigate", {"url": f"{self.browser.origin}/#/{route}"})
        self.wait_for_expression("document.querySelector('main')")

    def open_tab(self, route: str) -> None:
        self.open_route(f"n/{self.namespace}/{route}")

    def sign_in(self, user: str) -> None:
        code = self.cluster.call_api("POST", f"/v1/users/{user}/invitations", {})["code"]
        self.open_route(f"invitation/{user}/{code}")
        self.activate_control("Accept invitation")
        self.read_text("Sign out", "body")

    def share_with_group(self, name: str, role: str, *users: str) -> None:
        group_id = self.cluster.call_api("POST", "/v1/groups", {"name": name})["id"]
        self.cluster.call_api("POST", f"/v1/groups/{group_id}/members", {"users": list(users)})
        self.ana.call_api("PUT", f"{self.prefix}/groups/{group_id}", {"role": role})


@contextlib.contextmanager
def open_project() -> Iterator[Project]:
    with start_cluster(flags=SMALL_CLUSTER) as cluster, start_browser(cluster.info["gateways"][0]) as browser:
        yield Project(cluster, browser)
