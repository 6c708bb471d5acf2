"""One network namespace per node. The sandbox's namespace routes between them and runs the clients."""

import itertools
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from support.name_server import start_name_server

from .delay_line import start_delay_line
from .sandbox import STATE_DIRECTORY, run_tool

# The range is reserved for documentation, and the sandbox has no route to any other network.
ROUTER_ADDRESS = "192.0.2.254"
DELAY_DEVICE = "delay0"
DELAY_ROUTING_TABLE = 100
SLOW_LINK_QDISC = "tbf rate 4mbit burst 16kb latency 500ms"


def get_address(node_id: int) -> str:
    return f"192.0.2.{node_id + 1}"


def get_host_name(node_id: int) -> str:
    return f"node-{node_id}"


def resolve_host_name(name: str) -> str:
    """A name of no node, as in a reverse lookup, gets ROUTER_ADDRESS."""
    return get_address(int(name.removeprefix("node-"))) if name.startswith("node-") else ROUTER_ADDRESS


def start_name_service() -> None:
    """The router resolves the names for every process that starts in the sandbox from now on."""
    run_ip_commands(f"address add {ROUTER_ADDRESS} dev lo")
    start_name_server(ROUTER_ADDRESS, resolve_host_name)
    resolver_file = STATE_DIRECTORY / "resolv.conf"
    resolver_file.write_text(f"nameserver {ROUTER_ADDRESS}\n")
    run_tool("mount", "--bind", resolver_file, "/etc/resolv.conf")


def get_namespace(node_id: int) -> str:
    """The router's interface to the node has the same name."""
    return f"node{node_id}"


def match_packets(sources: Iterable[int], destinations: Iterable[int] | None = None) -> str:
    """Returns an nftables expression. Without `destinations` it also matches packets to the clients."""
    def format_set(node_ids: Iterable[int]) -> str:
        return "{" + ", ".join(map(get_address, node_ids)) + "}"

    destination_match = "" if destinations is None else f" ip daddr {format_set(destinations)}"
    return f"ip saddr {format_set(sources)}{destination_match}"


def run_ip_commands(*commands: str, namespace: str | None = None) -> None:
    options = ["-netns", namespace] if namespace else []
    run_tool("ip", *options, "-batch", "-", standard_input="\n".join(commands))


class Network:
    def __init__(self) -> None:
        self._table_numbers = itertools.count()
        for name, value in {"ip_forward": 1, "conf/all/rp_filter": 0, "conf/default/rp_filter": 0}.items():
            Path("/proc/sys/net/ipv4", name).write_text(str(value))
        start_delay_line(DELAY_DEVICE)
        run_ip_commands("link set lo up", f"link set {DELAY_DEVICE} txqueuelen 10000 up",
                        f"route add default dev {DELAY_DEVICE} table {DELAY_ROUTING_TABLE}")

    def add_host(self, node_id: int) -> None:
        name, address = get_namespace(node_id), get_address(node_id)
        run_ip_commands(f"netns add {name}", f"link add {name} type veth peer name eth0 netns {name}",
                        f"address add {ROUTER_ADDRESS} peer {address} dev {name}", f"link set {name} up")
        run_ip_commands("link set lo up", f"address add {address} peer {ROUTER_ADDRESS} dev eth0",
                        "link set eth0 up", f"route add default via {ROUTER_ADDRESS}", namespace=name)

    @contextmanager
    def drop_packets(self, *matches: str, verdict: str = "drop",
                     namespace: str | None = None) -> Iterator[None]:
        """Filters in `namespace`, or by default in the router."""
        command = ["ip", "netns", "exec", namespace, "nft"] if namespace else ["nft"]
        table = f"fault{next(self._table_numbers)}"
        rules = "".join(f"{match} {verdict}; " for match in matches)
        chain = f"chain faults {{ type filter hook prerouting priority 0; {rules}}}"
        run_tool(*command, f"table ip {table} {{ {chain}; }}")
        yield
        run_tool(*command, f"delete table ip {table}")

    @contextmanager
    def limit_bandwidth(self, node_id: int) -> Iterator[None]:
        """Applies SLOW_LINK_QDISC to both directions of the node's link."""
        name = get_namespace(node_id)
        link_ends = (((), name), (("-netns", name), "eth0"))
        for options, device in link_ends:
            run_tool("tc", *options, "qdisc", "add", "dev", device, "root", *SLOW_LINK_QDISC.split())
        yield
        for options, device in link_ends:
            run_tool("tc", *options, "qdisc", "delete", "dev", device, "root")

    @contextmanager
    def delay_packets(self, sources: Iterable[int]) -> Iterator[None]:
        rules = [f"iif {get_namespace(node_id)} lookup {DELAY_ROUTING_TABLE}" for node_id in sources]
        run_ip_commands(*(f"rule add {rule}" for rule in rules))
        yield
        run_ip_commands(*(f"rule delete {rule}" for rule in rules))
