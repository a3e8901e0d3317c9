"""A pool in which every node has its own address, with packet delays, slow links and duty cycles of signals."""

import collections
import fcntl
import multiprocessing
import os
import re
import select
import signal
import struct
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

from .network_faults import assign_group_ids
from .pool import Pool
from .support import require_within

SUBNET = "10.9.0"


def run_shell(command):
    subprocess.run(["sh", "-ec", command], check=True)


def relay_packets(descriptor, delay_seconds):
    """Writes each packet back to its TUN device after `delay_seconds.value`, in order."""
    packets = collections.deque()
    while True:
        timeout = max(0, packets[0][0] - time.monotonic()) if packets else None
        if select.select([descriptor], [], [], timeout)[0]:
            packets.append((time.monotonic() + delay_seconds.value, os.read(descriptor, 1 << 16)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


class HostPool(Pool):
    """Each node runs under its own group id, by which nftables selects its packets.

    The pool is on tmpfs, and /proc/stat is empty, so that other programs' load makes no node slow. A node that has an
    entry in `cores` runs on those cores and reads the real /proc/stat.
    """

    def __init__(self, owner_node_count, other_node_count=1, lab_count=6, arguments=()):
        node_counts = [owner_node_count] + [other_node_count] * (lab_count - 1)
        hosts = [f"{SUBNET}.{index + 1}" for index in range(sum(node_counts))]
        for host in hosts:
            run_shell(f"ip address add {host}/32 dev lo")
        run_shell("ip rule add preference 100 lookup local; ip rule delete preference 0; nft add table ip faults")
        run_shell("nft add chain ip faults output '{ type route hook output priority 0; }'")
        directory = tempfile.mkdtemp()
        run_shell(f"mount -t tmpfs -o size=3g none {directory}; mount --bind /dev/null /proc/stat")
        layout = [f"--labs={lab_count}", f"--nodes-per-lab={other_node_count}", f"--first-lab-nodes={owner_node_count}"]
        layout += ["--hosts", ",".join(hosts), "--hosts-per-lab", ",".join(map(str, node_counts))]
        super().__init__(*layout, *arguments, parent_directory=directory, timeout="3s")
        self.hosts, self.delays, self.cores = dict(zip(self.nodes, hosts)), {}, {}
        assign_group_ids(self)
        for index, node in enumerate(self.nodes):
            path = self.get_node_directory(node) / "node.toml"
            text = path.read_text().replace('listen_address = "0.0.0.0', f'listen_address = "{hosts[index]}')
            path.write_text(re.sub(r'metrics_address = ".*"', f'metrics_address = "127.0.0.1:{9000 + index}"', text))

    def start_node(self, node, prefix=(), lie=None):
        if node in self.cores:
            prefix = ["unshare", "--mount", "sh", "-c", 'umount /proc/stat && exec "$@"', "sh", *prefix]
            prefix += ["taskset", "-c", ",".join(map(str, self.cores[node]))]
        super().start_node(node, prefix, lie)

    def count_log_lines(self, text, nodes=None):
        return sum(self.read_log(node).count(text) for node in nodes or self.nodes)

    def read_metrics(self, node):
        """Returns the metrics with their labels, without the prefix `jesper_`. The node must not be stopped."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open(f"http://127.0.0.1:{9000 + self.nodes.index(node)}/metrics", timeout=20).read().decode()
        return collections.Counter(
            {name: float(value) for name, value in re.findall(r"^jesper_(\S+) (\S+)$", text, re.MULTILINE)}
        )

    def sum_metric(self, name, nodes=None):
        return int(sum(self.read_metrics(node)[name] for node in nodes or self.nodes))

    def count_refusals(self, kind, nodes=None):
        return self.sum_metric(f'refused_requests_total{{kind="{kind}"}}', nodes)

    def locate_key(self, address, **options):
        return super().locate_key(address, **{"timeout": "20s"} | options)

    def set_delay(self, node, delay_seconds):
        """Delays every packet that `node` sends."""
        if node not in self.delays:
            index, group_id = self.nodes.index(node), self.group_ids[node]
            descriptor = os.open("/dev/net/tun", os.O_RDWR)
            fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH", f"delay{index}".encode(), 0x1001))  # TUNSETIFF
            self.delays[node] = multiprocessing.RawValue("d", delay_seconds)
            multiprocessing.Process(target=relay_packets, args=(descriptor, self.delays[node]), daemon=True).start()
            for name, value in [
                (f"delay{index}/accept_local", 1),
                (f"delay{index}/rp_filter", 0),
                ("all/rp_filter", 0),
            ]:
                Path(f"/proc/sys/net/ipv4/conf/{name}").write_text(str(value))
            run_shell(
                f"ip link set delay{index} mtu 65535 txqueuelen 10000 up && "
                f"ip route add default dev delay{index} table {group_id} && "
                f"ip rule add preference 10 fwmark {group_id} lookup {group_id} && "
                f"nft add rule ip faults output meta skgid {group_id} ip daddr {SUBNET}.0/24 meta mark set {group_id}"
            )
        self.delays[node].value = delay_seconds

    def drop_packets(self, senders, receivers):
        """Drops what `senders` send to the listening addresses of `receivers`. Existing connections time out."""
        group_ids = ",".join(str(self.group_ids[node]) for node in senders)
        hosts = ",".join(self.hosts[node] for node in receivers)
        run_shell(f"nft insert rule ip faults output meta skgid '{{{group_ids}}}' ip daddr '{{{hosts}}}' drop")

    def pause_nodes(self, nodes, seconds):
        self.signal_nodes(nodes, signal.SIGSTOP)
        time.sleep(seconds)
        self.signal_nodes(nodes, signal.SIGCONT)


class DutyCycle:
    """Stops `nodes` for `stop_seconds` and continues them for `run_seconds`, in turn, until `end_cycle`."""

    def __init__(self, pool, nodes, stop_seconds, run_seconds):
        self.is_ended = threading.Event()

        def run_cycles():
            while not self.is_ended.is_set():
                pool.signal_nodes(nodes, signal.SIGSTOP)
                self.is_ended.wait(stop_seconds)
                pool.signal_nodes(nodes, signal.SIGCONT)
                self.is_ended.wait(run_seconds)

        self.thread = threading.Thread(target=run_cycles, daemon=True)
        self.thread.start()

    def end_cycle(self):
        self.is_ended.set()
        self.thread.join()


def create_link(pool, index, queue_delay, is_control):
    """Returns the command prefix that runs a program in a new network namespace behind link `index`."""
    holder = subprocess.Popen(["unshare", "--net", "sleep", "600"])
    pool.clients.append(holder)
    has_namespace = lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net")
    require_within(has_namespace, 60, "the network namespace")
    enter = f"nsenter --target {holder.pid} --net"
    run_shell(
        f"ip link add link{index} type veth peer name uplink netns {holder.pid}; "
        f"ip addr add 10.8.{index}.1/24 dev link{index}; ip link set link{index} up; "
        f"{enter} ip addr add 10.8.{index}.2/24 dev uplink; {enter} ip link set uplink up; "
        f"{enter} ip route add default via 10.8.{index}.1"
    )
    if not is_control:
        shaping = f"root tbf rate 10mbit burst 32k latency {queue_delay}"
        run_shell(f"tc qdisc add dev link{index} {shaping}; {enter} tc qdisc add dev uplink {shaping}")
    return enter.split()


def start_with_namespace(pool):
    """Starts the nodes, creates `raw`, and returns the location of its first shard."""
    pool.start_all()
    pool.run_checked("namespace", "create", "raw", "--shared", timeout="20s")
    pool.run_checked("put", "-", "lab-00:raw/key", input_text="v1", timeout="20s")
    return pool.locate_key("lab-00:raw/key")
