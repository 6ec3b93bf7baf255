<?xml version="1.0" encoding="UTF-8"?>
<!-- The GOOSE example of docs/commissioning.md, reduced to the elements that it uses. -->
<SCL xmlns="http://www.iec.ch/61850/2003/SCL" version="2007" revision="B" release="4">
  <Header id="Harbour"/>
  <Communication>
    <SubNetwork name="Station">
      <ConnectedAP iedName="BAY1" apName="AP1">
        <GSE ldInst="CTRL" cbName="Status">
          <Address>
            <P type="MAC-Address">01-0C-CD-01-00-01</P>
            <P type="APPID">1001</P>
            <P type="VLAN-ID">00A</P>
            <P type="VLAN-PRIORITY">4</P>
          </Address>
        </GSE>
      </ConnectedAP>
      <ConnectedAP iedName="SHED" apName="AP1">
        <GSE ldInst="UFLS" cbName="Shed1">
          <Address>
            <P type="MAC-Address">01-0C-CD-01-00-20</P>
            <P type="APPID">1020</P>
            <P type="VLAN-ID">00A</P>
            <P type="VLAN-PRIORITY">6</P>
          </Address>
          <MinTime unit="s" multiplier="m">2</MinTime>
          <MaxTime unit="s" multiplier="m">1000</MaxTime>
        </GSE>
      </ConnectedAP>
    </SubNetwork>
  </Communication>
  <IED name="BAY1" manufacturer="Example">
    <AccessPoint name="AP1">
      <Server>
        <Authentication/>
        <LDevice inst="CTRL">
          <LN0 lnClass="LLN0" inst="" lnType="Zero">
            <DataSet name="Positions">
              <FCDA ldInst="CTRL" lnClass="XCBR" lnInst="1" doName="Pos" fc="ST"/>
              <FCDA ldInst="CTRL" lnClass="XCBR" lnInst="1" doName="OpCnt" daName="stVal" fc="ST"/>
              <FCDA ldInst="CTRL" lnClass="XCBR" lnInst="1" doName="Loc" daName="stVal" fc="ST"/>
              <FCDA ldInst="CTRL" lnClass="XCBR" lnInst="1" doName="Loc" daName="q" fc="ST"/>
              <FCDA ldInst="CTRL" lnClass="XCBR" lnInst="1" doName="BlkCls" fc="ST"/>
              <FCDA ldInst="CTRL" prefix="Gen" lnClass="XCBR" lnInst="1" doName="Pos" fc="ST"/>
              <FCDA ldInst="CTRL" prefix="Line" lnClass="XCBR" lnInst="1" doName="Pos" fc="ST"/>
            </DataSet>
            <GSEControl name="Status" datSet="Positions" confRev="3" appID="Bay1Status"/>
          </LN0>
          <LN lnClass="XCBR" inst="1" lnType="Breaker" desc="Harbour1"/>
          <LN prefix="Gen" lnClass="XCBR" inst="1" lnType="Breaker" desc="Turbine"/>
          <LN prefix="Line" lnClass="XCBR" inst="1" lnType="Breaker" desc="North"/>
        </LDevice>
      </Server>
    </AccessPoint>
  </IED>
  <IED name="SHED" manufacturer="Zomara">
    <AccessPoint name="AP1">
      <Server>
        <Authentication/>
        <LDevice inst="UFLS">
          <LN0 lnClass="LLN0" inst="" lnType="Zero">
            <DataSet name="Shed1Outputs">
              <FCDA ldInst="UFLS" lnClass="PTRC" lnInst="1" doName="Tr" daName="general" fc="ST"/>
              <FCDA ldInst="UFLS" lnClass="PTRC" lnInst="1" doName="Tr" daName="q" fc="ST"/>
              <FCDA ldInst="UFLS" lnClass="GGIO" lnInst="1" doName="Ind1" daName="stVal" fc="ST"/>
              <FCDA ldInst="UFLS" lnClass="GGIO" lnInst="1" doName="Ind1" daName="q" fc="ST"/>
            </DataSet>
            <GSEControl name="Shed1" datSet="Shed1Outputs" confRev="1" appID="ZomaraShed1"/>
          </LN0>
          <LN lnClass="PTRC" inst="1" lnType="Trip" desc="Trip Harbour1"/>
          <LN lnClass="GGIO" inst="1" lnType="Close" desc="Close Harbour1"/>
        </LDevice>
      </Server>
    </AccessPoint>
  </IED>
  <DataTypeTemplates>
    <LNodeType id="Zero" lnClass="LLN0">
      <DO name="Loc" type="Flag"/>
    </LNodeType>
    <LNodeType id="Breaker" lnClass="XCBR">
      <DO name="Loc" type="Flag"/>
      <DO name="OpCnt" type="Integer"/>
      <DO name="Pos" type="Position"/>
      <DO name="BlkCls" type="Flag"/>
    </LNodeType>
    <LNodeType id="Trip" lnClass="PTRC">
      <DO name="Tr" type="Activation"/>
    </LNodeType>
    <LNodeType id="Close" lnClass="GGIO">
      <DO name="Ind1" type="Flag"/>
    </LNodeType>
    <DOType id="Flag" cdc="SPS">
      <DA name="stVal" bType="BOOLEAN" fc="ST"/>
      <DA name="q" bType="Quality" fc="ST"/>
    </DOType>
    <DOType id="Activation" cdc="ACT">
      <DA name="general" bType="BOOLEAN" fc="ST"/>
      <DA name="q" bType="Quality" fc="ST"/>
    </DOType>
    <DOType id="Integer" cdc="INS">
      <DA name="stVal" bType="INT32" fc="ST"/>
    </DOType>
    <DOType id="Position" cdc="DPC">
      <DA name="origin" bType="Struct" type="Originator" fc="ST"/>
      <DA name="stVal" bType="Dbpos" fc="ST"/>
      <DA name="q" bType="Quality" fc="ST"/>
      <DA name="t" bType="Timestamp" fc="ST"/>
      <DA name="d" bType="VisString255" fc="DC"/>
    </DOType>
    <DAType id="Originator">
      <BDA name="orIdent" bType="Octet64"/>
    </DAType>
  </DataTypeTemplates>
</SCL>
