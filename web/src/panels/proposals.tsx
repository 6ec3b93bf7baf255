import type { Schemas } from "../api/types";
import { type Column, DataTable } from "../components/data_table";
import { CommandButton } from "../components/form";
import { Panel } from "../components/panel";
import { formatChanges } from "../format";
import { useResource } from "../polling";
import { CommandRolesContext, type Role } from "../session";

type Proposal = Schemas["Proposal"];

const APPROVER_ROLES: Role[] = ["approver"];

function DecisionButton({ proposal, label }: { proposal: Proposal; label: "Approve" | "Reject" }) {
  const command = {
    path: `/proposals/${proposal.id}/decision`,
    body: { is_approved: label === "Approve" },
    title: `${label} the proposal of ${proposal.operator}`,
    confirmation: (
      <p>
        {formatChanges(proposal.changes, Infinity) || proposal.description}. Reason: {proposal.note}
      </p>
    ),
  };
  return <CommandButton label={label} command={command} />;
}

const columns: Column<Proposal>[] = [
  { title: "By", width: "15%", renderCell: (row) => row.operator },
  { title: "Change", renderCell: (row) => formatChanges(row.changes) || row.description },
  { title: "Reason", width: "25%", renderCell: (row) => row.note },
  {
    title: "",
    width: "12em",
    renderCell: (row) => (
      <CommandRolesContext.Provider value={APPROVER_ROLES}>
        <DecisionButton proposal={row} label="Approve" />{" "}
        <DecisionButton proposal={row} label="Reject" />
      </CommandRolesContext.Provider>
    ),
  },
];

/** Takes the place of an empty preview while any change awaits approval. */
export function ProposalsPanel() {
  const poll = useResource<Schemas["ProposalList"]>("/proposals");
  if (!poll.data?.proposals.length) {
    return (
      <Panel title="Preview">
        <p class="empty">
          Preview a change to see its effect on ranks and coverage, and to apply it.
        </p>
      </Panel>
    );
  }
  return (
    <Panel title="Awaiting approval" poll={poll}>
      <DataTable columns={columns} rows={poll.data.proposals} getKey={(row) => row.id} />
    </Panel>
  );
}
