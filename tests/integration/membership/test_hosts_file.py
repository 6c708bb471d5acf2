"""A hosts file gives exactly the nodes that its author meant, or an error that names the line."""

import re

import pytest
from support.small_automata import write_text

NODES = [("db-1", 7400, "east"), ("db-2", 7400, "west")]


@pytest.fixture
def initialize(dfamin, tmp_path):
    def run_init(text, exit_code=0):
        return dfamin.run("cluster", "init", "--hosts", write_text(tmp_path / "hosts", text),
                          "--directory", tmp_path / "cluster", exit_code=exit_code)
    return run_init


def read_nodes(directory):
    nodes = []
    for path in sorted(directory.glob("cluster/node-*/node.toml")):
        top_level = path.read_text().split("[[")[0]
        settings = dict(re.findall(r"""^(\w+) = ['"]?([^'"\n]*)""", top_level, re.MULTILINE))
        nodes.append((settings["host"], int(settings["api_port"]), settings.get("zone", "")))
    return nodes


@pytest.mark.parametrize("text", [
    "db-1 east\ndb-2,west\n",
    "# host zone\ndb-1 east # first\ndb-2 west\n",
    "HOST[:PORT] [ZONE]\ndb-1 east\ndb-2 west\n",
    "host,zone\ndb-1 east\nhost,zone\ndb-2,west,,\n",
    "host\t\tzone\ndb-1\t\teast\ndb-2  west\n",
    "Rack;Host Name\neast;db-1\n;\nwest;db-2 # new\n",
    "zone  host\neast  db-1  # new\nwest  db-2\n",
    "zone\thost\neast\tdb-1\nwest\tdb-2\n",
    "PrivateDnsName,Placement.AvailabilityZone\ndb-1,east\ndb-2,west\n",
    'notes|az|server\n"#4, old|\nslow"|east|db-1\n|west|db-2\n',
    "host,comment,zone\ndb-1,ticket #x,east\ndb-2,,west\n",
    "host zone notes\ndb-1 east spare since May\ndb-2 west\n",
    ",host,zone\n0,db-1,east\n1,db-2,west\n",
    "host,zone,port\ndb-1,east,7400\ndb-2,west,\n",
    "host,zone,port\ndb-1,east,7400.0\ndb-2,west,NaN\n",
    "host;zone;port\ndb-1;east;7400,00\ndb-2;west;NULL\n",
])
def test_variants_equal_clean_file(initialize, tmp_path, text):
    initialize(text)
    assert read_nodes(tmp_path) == NODES


@pytest.mark.parametrize("text, expected", [
    ("hostname\ndb-1\n", [("db-1", 7400, "")]),
    ("IP Address\n192.0.2.7\n", [("192.0.2.7", 7400, "")]),
    ("host,port\ndb-1,8100\n", [("db-1", 8100, "")]),
    ("host,port\ndb-1,80\n", [("db-1", 80, "")]),
    ("db-1:443\n", [("db-1", 443, "")]),
    ("host,rack\ndb-1,8100\n", [("db-1", 7400, "8100")]),
    ("host,zone,notes\ndb-1,,spare\n", [("db-1", 7400, "")]),
    ("db-1 1\ndb-2 22\n", [("db-1", 7400, "1"), ("db-2", 7400, "22")]),
    ("db-1 dc\ndb-2 servers\n", [("db-1", 7400, "dc"), ("db-2", 7400, "servers")]),
    ("master:7400\nworker\nnamenode\n",
     [("master", 7400, ""), ("worker", 7400, ""), ("namenode", 7400, "")]),
    ("db-1 west\nhead east\n", [("db-1", 7400, "west"), ("head", 7400, "east")]),
    ("head\n", [("head", 7400, "")]),
    ("host\nhead\n192.0.2.7\n", [("head", 7400, ""), ("192.0.2.7", 7400, "")]),
    ("server:7400 8100\n", [("server", 7400, "8100")]),
])
def test_unambiguous_file_is_accepted(initialize, tmp_path, text, expected):
    initialize(text)
    assert read_nodes(tmp_path) == expected


@pytest.mark.parametrize("text, message", [
    ("Box,Zone\ndb-1,east\n", 'line 1: header has the unknown column "Box"'),
    ("box rack\ndb-1 east\n", 'line 1: header has the unknown column "box"'),
    ("host,zone,enabled\ndb-1,east,no\n", 'line 1: header has the unknown column "enabled"'),
    ("name,ip\ndb-1,192.0.2.7\n", 'line 1: header column "ip" repeats'),
    ("server\ndb-1\n", "line 1: \"server\" may be a header or a host"),
    ("rechner,standort\ndb-1,east\n", 'line 1: "rechner,standort" may be an unknown header'),
    ("Rechner\ndb-1\n", 'line 1: "Rechner" may be an unknown header'),
    ("rechner\ndb-1\n", 'line 1: "rechner" may be an unknown header'),
    ("rechner standort\nalpha east\n", 'line 1: "rechner standort" may be an unknown header'),
    ("inventar\ndb-1:7400 east\n", 'line 1: "inventar" may be an unknown header'),
    ("mgmt_iface\ndb-1\n", "may be an unknown header"),
    ("adresse\n192.0.2.7\n", "may be an unknown header"),
    ("Column1,Column2\ndb-1,east\n", "line 1: "),
    ("_c0\ndb-1\n", "may be an unknown header"),
    ("0,1\ndb-1,east\n", "line 1: host 0 is neither a name nor an IPv4 address"),
    ("inventory\nhost,zone\ndb-1,east\n", 'line 2: header "host,zone" follows other text'),
    ("# zone host\neast db-1\n", "line 1: comment may be a header"),
    ("east db-1\neast db-2\n", "line 2: host east is in the zones db-1 and db-2"),
    ("db-1,8100\n", "line 1: zone 8100 may be a port"),
    ("host\ndb-1 443\n", "line 2: zone 443 may be a port"),
    ("db-1,db-2\n", "line 1: zone db-2 may be a host"),
    ("db-1 192.0.2.7\n", "line 1: zone 192.0.2.7 may be a host"),
    ("192.0.2.010\n", "neither a name nor an IPv4 address"),
    ("db-1\nNone\n", "line 2: host none is a missing value"),
    ("host,zone\ndb-1,east\n#N/A,west\n", "line 3: \"#N/A,west\" is an error value"),
    ("host,zone\ndb-1,rack #1\n", "line 2: "),
    ("db-1 rack#1\n", "line 1: "),
    ("db-1 East\ndb-2 east\n", "line 2: zones East and east differ only in case"),
    ("zone,host\neast,\n", "line 2: host column is empty"),
    ("zone,host\neast,db-1,db-2\n", 'line 2: column 3 has the value "db-2" but no name'),
    ("notes,host\n#4,db-1\n", "line 2: line may be a comment or a node"),
    ("host,port\ndb-1:8100,8200\n", "line 2: "),
    ("host,port\ndb-1,7.400\n", 'line 2: port is "7.400"'),
    ("db-1,9000.0\ndb-2,\n", "line 1: zone 9000.0 may be a port"),
    ("host,port\ndb-1:8,\n", "line 2: port 8 may be a slot count"),
    ("db-1:8\n", "line 1: port 8 may be a slot count"),
    ("host,zone\ndb-1:22,east\n", "line 2: port 22 may be a slot count or the port of another service"),
])
def test_doubtful_file_is_refused(initialize, tmp_path, text, message):
    assert message in initialize(text, exit_code=2).stderr
    assert not (tmp_path / "cluster").exists()
