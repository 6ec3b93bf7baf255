import { useState } from "preact/hooks";
import type { Schemas } from "../api/types";
import { Form, makeUnchangedCheck, SelectField, TextField } from "../components/form";
import { EnvelopeChart } from "../components/frequency_chart";
import { NameList } from "../components/name_list";
import { Panel } from "../components/panel";
import type { FormValues } from "../form_values";
import { formatCount, formatNumber } from "../format";
import { CoverageState } from "../panels/coverage";
import { useSession } from "../session";

type WhatIf = Schemas["WhatIf"];

/** A text that is one whole name is not split, because a name may contain a comma. */
function splitNames(text: string | undefined, items: { name: string }[]) {
  if (items.some(({ name }) => name === text)) return [text];
  return text?.split(",").flatMap((name) => name.trim() || []);
}

function WhatIfSummary({ result }: { result: WhatIf }) {
  return (
    <div class="what-if-result" role="group" aria-label="Result">
      <p>
        Loss of <strong>{result.name}</strong>. Covered: <CoverageState row={result} />{" "}
        {result.reason}
      </p>
      <p>
        The deficit is {formatNumber(result.deficit_mw, 1, "MW")}.{" "}
        <strong>{formatCount(result.feeder_count, "feeder")}</strong> would open, with{" "}
        {formatNumber(result.shed_mw, 1, "MW")} and{" "}
        <strong>{formatCount(result.customer_count, "customer")}</strong>.
        {!!result.battery_mw &&
          ` Batteries would give ${formatNumber(result.battery_mw, 1, "MW")}.`}
        {result.dark_customer_count > 0 &&
          ` ${formatCount(result.dark_customer_count, "customer")} would be in a dead island.`}{" "}
        Frequency stays between {formatNumber(result.nadir_hz, 2)} and{" "}
        {formatNumber(result.peak_hz, 2, "Hz")}.
      </p>
      <NameList names={result.feeders} />
    </div>
  );
}

export function WhatIfPage() {
  const { client, grid } = useSession();
  const [result, setResult] = useState<WhatIf>();
  async function simulateTrip(values: FormValues, form: HTMLFormElement) {
    const isUnchanged = makeUnchangedCheck(form);
    const body = {
      units: splitNames(values.units, grid.units),
      lines: splitNames(values.lines, grid.lines),
      dispatch: values.dispatch,
    };
    const response = await client.sendSlowRequest<WhatIf>("/what-if", body);
    if (isUnchanged()) setResult(response);
  }
  const dispatches = (grid.dispatches ?? []).map((name): [string, string] => [name, name]);
  return (
    <main class="manual-shed">
      <Panel title="What if">
        <p>Simulates units and lines that trip together. It changes nothing.</p>
        <Form onSubmit={simulateTrip} onEdit={() => setResult(undefined)}>
          <TextField label="Units, separated by commas" name="units" />
          <TextField label="Lines, separated by commas" name="lines" />
          <SelectField label="State" name="dispatch" options={[["", "live"], ...dispatches]} />
          <button class="primary">Simulate</button>
        </Form>
        {result && <WhatIfSummary result={result} />}
      </Panel>
      <Panel title="Simulated frequency">{result && <EnvelopeChart envelope={result} />}</Panel>
    </main>
  );
}
