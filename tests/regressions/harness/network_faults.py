"""Partitions and slow links between the nodes of a loopback pool."""

import subprocess

CLIENT_GROUP_ID = 19999
FIRST_GROUP_ID = 20000


def run_nft(*commands):
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands), text=True, check=True)


def assign_group_ids(pool):
    """Gives each node its own group id, by which firewall rules select its packets."""
    pool.group_ids = {node: FIRST_GROUP_ID + index for index, node in enumerate(pool.nodes)}


def enable_firewall(pool):
    """Marks each connection with the group id of the process that opened it. Call it before the nodes start."""
    assign_group_ids(pool)
    run_nft(
        "add table inet faults",
        "add chain inet faults marks { type filter hook output priority 0; }",
        "add chain inet faults drops { type filter hook input priority 0; }",
        *(
            f"add rule inet faults marks ct state new meta skgid {group_id} ct mark set {group_id}"
            for group_id in [CLIENT_GROUP_ID, *pool.group_ids.values()]
        ),
    )


def block_connections(pool, group_ids, targets):
    """Drops all packets of the connections that processes with `group_ids` open to the nodes `targets`."""
    marks, ports = ", ".join(map(str, group_ids)), ", ".join(str(pool.get_port(node)) for node in targets)
    run_nft(
        *(
            f"add rule inet faults drops ct mark {{ {marks} }} th {field} {{ {ports} }} drop"
            for field in ("dport", "sport")
        )
    )


def partition_nodes(pool, first, second):
    """Separates the nodes `first` from the nodes `second`. Clients still reach both."""
    for sources, targets in ((first, second), (second, first)):
        block_connections(pool, [pool.group_ids[node] for node in sources], targets)


def heal_partitions():
    run_nft("flush chain inet faults drops")


def drop_incoming_packets(pool, nodes):
    """Makes the addresses of the stopped `nodes` silent, like those of machines without power."""
    ports = ", ".join(str(pool.get_port(node)) for node in nodes)
    commands = [
        "add table inet faults",
        "add chain inet faults input { type filter hook input priority 0; }",
        f"add rule inet faults input th dport {{ {ports} }} drop",
    ]
    run_nft(*commands)


def limit_lab_bandwidth(pool, lab, megabits_per_second):
    """Limits each direction of the traffic between the nodes of `lab` and all other nodes. Call it before they start."""

    def format_set(nodes, get_value):
        return "{ " + ", ".join(str(get_value(node)) for node in nodes) + " }"

    assign_group_ids(pool)
    inside = pool.list_lab_nodes(lab)
    sides = [inside, [node for node in pool.nodes if node not in inside]]
    group_ids = [format_set(side, pool.group_ids.get) for side in sides]
    rules = [
        f"meta skgid {group_ids[index]} th dport {format_set(sides[1 - index], pool.get_port)} ct mark set 1"
        for index in (0, 1)
    ]
    rules += ["ct mark 1 meta priority set 0x10002", f"ct mark 1 meta skgid {group_ids[0]} meta priority set 0x10001"]
    commands = ["add table inet shaping", "add chain inet shaping output { type filter hook output priority 0; }"]
    commands += [f"add rule inet shaping output {rule}" for rule in rules]
    run_nft(*commands)
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "txqueuelen", "1000"], check=True)
    commands = ["qdisc add dev lo root handle 1: htb"]
    for class_id in ("1:1", "1:2"):
        commands += [
            f"class add dev lo parent 1: classid {class_id} htb rate {megabits_per_second}mbit quantum 15000",
            f"qdisc add dev lo parent {class_id} bfifo limit {megabits_per_second * 6250}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def limit_client_uplink(megabits_per_second, queue_bytes):
    """Limits the packets that processes with `CLIENT_GROUP_ID` send. Call it after `enable_firewall`."""
    run_nft(f"add rule inet faults marks meta skgid {CLIENT_GROUP_ID} meta priority set 0x10001")
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "txqueuelen", "1000", "gso_max_size", "3000"], check=True)
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {megabits_per_second}mbit quantum 15000",
        f"qdisc add dev lo parent 1:1 bfifo limit {queue_bytes}",
    ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def change_lab_bandwidth(megabits_per_second):
    """Changes the rate that `limit_lab_bandwidth` has set."""
    commands = []
    for class_id in ("1:1", "1:2"):
        commands += [
            f"class change dev lo parent 1: classid {class_id} htb rate {megabits_per_second}mbit quantum 15000",
            f"qdisc change dev lo parent {class_id} bfifo limit {megabits_per_second * 6250}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)
