"""Reproductions in which two users run shell commands in turn."""
from lib.clientloss_support import *


def check_turns(steps: list[str], expected_files: dict[str, bytes | None], expected_conflict_count: int = 0) -> None:
    """Each step is "a" or "b", then STOP, START or a shell command. Require expected_files on b (None is absent).

    Without expected conflicts, a turn may get a supersession mark.
    """
    def check(a: Device, b: Device) -> str:
        start_devices(a, b)
        for step in steps:
            device, command = {"a": a, "b": b}[step[0]], step[2:]
            if command == "STOP":
                device.stop_sync()
            elif command == "START":
                device.start_sync()
            else:
                environment = {**device.environment, "GIT_AUTHOR_NAME": "a", "GIT_COMMITTER_NAME": "a", "EMAIL": "a@example.com"}
                subprocess.run(command, shell=True, cwd=device.root, check=True, capture_output=True, env=environment)
            time.sleep(1.2)
            if a.process.poll() is None and b.process.poll() is None:
                wait_until_synced(a, b, timeout_s=8)
        actual_files = {path: read_file(b.root / path) for path in expected_files}
        summary = f"B has {actual_files}; A: {describe_status(a)}"
        assert actual_files == expected_files and len((list_conflicts if expected_conflict_count else list_conflict_copies)(b)) == expected_conflict_count, summary
        return summary
    run_check(check)
