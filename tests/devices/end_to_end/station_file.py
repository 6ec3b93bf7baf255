"""Does a system configuration tool's job: joins the devices and the gateways' ICD files."""

from xml.etree.ElementTree import SubElement, fromstring, indent, tostring

from goose_server import CONFIGURATION_REVISION, VLAN_ID

NAMESPACE = "http://www.iec.ch/61850/2003/SCL"
DEVICE_TYPES = """<Types>
<LNodeType id="Zero" lnClass="LLN0"><DO name="Beh" type="Integer"/></LNodeType>
<LNodeType id="Breaker" lnClass="XCBR"><DO name="Loc" type="Flag"/><DO name="OpCnt" type="Integer"/>
  <DO name="Pos" type="Position"/></LNodeType>
<DOType id="Flag" cdc="SPS"><DA name="stVal" bType="BOOLEAN" fc="ST"/></DOType>
<DOType id="Integer" cdc="INS"><DA name="stVal" bType="INT32" fc="ST"/></DOType>
<DOType id="Position" cdc="DPC"><DA name="stVal" bType="Dbpos" fc="ST"/>
  <DA name="q" bType="Quality" fc="ST"/><DA name="d" bType="VisString255" fc="DC"/>
  <DA name="t" bType="Timestamp" fc="ST"/></DOType></Types>"""


def add_address(network, ied_name, device, control_name, app_id):
    access_point = (network.find(f"ConnectedAP[@iedName='{ied_name}']")
                    or SubElement(network, "ConnectedAP", iedName=ied_name, apName="AP1"))
    element = SubElement(access_point, "GSE", ldInst=device, cbName=control_name)
    address = SubElement(element, "Address")
    for name, text in (("MAC-Address", f"01-0C-CD-01-{app_id >> 8:02X}-{app_id & 255:02X}"),
                       ("APPID", f"{app_id:04X}"), ("VLAN-ID", f"{VLAN_ID:03X}"),
                       ("VLAN-PRIORITY", "6")):
        SubElement(address, "P", type=name).text = text
    for name, text in (("MinTime", "4"), ("MaxTime", "500")):
        SubElement(element, name, unit="s", multiplier="m").text = text


def add_device(root, network, server):
    ied = SubElement(root, "IED", name=server.name, manufacturer="Test")
    device_server = SubElement(SubElement(ied, "AccessPoint", name="AP1"), "Server")
    SubElement(device_server, "Authentication")
    device = SubElement(device_server, "LDevice", inst="CTRL")
    node_zero = SubElement(device, "LN0", lnClass="LLN0", inst="", lnType="Zero")
    feeders, plant = (SubElement(node_zero, "DataSet", name=block.name) for block in server.blocks)
    for data_set, prefix, count in ((feeders, "", len(server.feeders)), (plant, "Line", 1),
                                    (plant, "Gen", len(server.units))):
        for instance in map(str, range(1, count + 1)):
            node = {"lnClass": "XCBR", **({"prefix": prefix} if prefix else {})}
            SubElement(device, "LN", node, inst=instance, lnType="Breaker")
            node.update(ldInst="CTRL", lnInst=instance, fc="ST")
            SubElement(data_set, "FCDA", node, doName="Pos")
            for name in () if prefix else ("OpCnt", "Loc"):
                SubElement(data_set, "FCDA", node, doName=name, daName="stVal")
    for block in server.blocks:
        SubElement(node_zero, "GSEControl", name=block.name, datSet=block.name,
                   appID=block.fields["goID"], confRev=str(CONFIGURATION_REVISION))
        add_address(network, server.name, "CTRL", block.name, block.app_id)


def format_station_file(servers, icd_texts):
    root = fromstring('<SCL version="2007" revision="B" release="4"><Header id="Test"/></SCL>')
    network = SubElement(SubElement(root, "Communication"), "SubNetwork", name="Station")
    for index, (server, text) in enumerate(zip(servers, icd_texts)):
        add_device(root, network, server)
        icd = fromstring(text.replace(f' xmlns="{NAMESPACE}"', ""))
        icd.find("IED").set("name", server.gateway_name)
        root.append(icd.find("IED"))
        add_address(network, server.gateway_name, "UFLS", icd.find(".//GSEControl").get("name"),
                    0x300 + index)
    types = [*fromstring(DEVICE_TYPES), *icd.find("DataTypeTemplates")]
    SubElement(root, "DataTypeTemplates").extend(
        sorted(types, key=lambda item: ["LNodeType", "DOType", "EnumType"].index(item.tag)))
    root.set("xmlns", NAMESPACE)
    indent(root)
    return tostring(root, "unicode")
