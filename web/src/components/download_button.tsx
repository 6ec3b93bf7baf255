import { useState } from "preact/hooks";
import { formatError } from "../format";
import { useSession } from "../session";
import { Badge } from "./badge";

/** A link cannot carry the bearer token, so this fetches `path` and saves the response. */
export function DownloadButton({
  label,
  path,
  fileName,
}: {
  label: string;
  path: string;
  fileName: string;
}) {
  const { client } = useSession();
  const [state, setState] = useState<{ isPending?: boolean; error?: string }>({});

  async function downloadFile() {
    setState({ isPending: true });
    try {
      const href = URL.createObjectURL(await client.readFile(path));
      Object.assign(document.createElement("a"), { href, download: fileName }).click();
      URL.revokeObjectURL(href);
      setState({});
    } catch (error) {
      setState({ error: formatError(error) });
    }
  }

  return (
    <>
      {state.error && <Badge severity="warning">{state.error}</Badge>}
      <button disabled={state.isPending} onClick={() => void downloadFile()}>
        {label}
      </button>
    </>
  );
}
