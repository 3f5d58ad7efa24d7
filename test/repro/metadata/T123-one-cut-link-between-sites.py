#!/usr/bin/env python3
"""T123: while only the link between two of three sites is cut, their gateways fail saves to the shards that are led across it.

Usage: [--control]  (no link is cut)
"""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from lib import firewall_support
from lib.fault_harness import *

DETECTION_DELAY_S, FIRST_GROUP_ID = 8, 40000


def check_saves() -> str:
    with start_cluster(flags=("--sites", "3", "--storage-nodes", "6")) as cluster:
        sites = [[node for node in cluster.info["nodes"] if node["site"] == f"site-{index}"] for index in range(3)]
        cluster.kill_nodes(*cluster.info["nodes"], number=signal.SIGTERM)
        for index, nodes in enumerate(sites):
            for node in nodes:
                cluster.children.append(subprocess.Popen(node["command"], stderr=subprocess.DEVNULL, group=FIRST_GROUP_ID + index))
                node["pid"] = cluster.children[-1].pid
        cluster.wait_until_healthy()
        namespaces = [cluster.create_namespace() for _ in range(24)]
        if "--control" not in sys.argv:
            firewall_support.install_rules([firewall_support.format_drop_rule(FIRST_GROUP_ID + index, sites[1 - index]) for index in (0, 1)])
        time.sleep(DETECTION_DELAY_S)
        for gateway_index in range(3):
            for namespace in namespaces:
                status, reply, _ = cluster.send_once(gateway_index, "PUT", f"/v1/namespaces/{namespace}/files/{gateway_index}", os.urandom(100), {"If-None-Match": "*"})
                assert status == 201, f"gateway-{gateway_index} answered a save with status {status}: {reply[:200]!r}"
    return "every gateway saved to every namespace"


firewall_support.enter_network_namespace()
run_check(check_saves)
