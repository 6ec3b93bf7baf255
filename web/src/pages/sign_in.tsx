import { useCallback, useEffect, useState } from "preact/hooks";
import { RequestError } from "../api/client";
import { readSubmission, TextField } from "../components/form";
import { formatError } from "../format";
import { type Credentials, loadCredentials, openSession, type Session } from "../session";

export function SignInPage({ onSignIn }: { onSignIn: (session: Session) => void }) {
  const [stored] = useState(loadCredentials);
  const [state, setState] = useState<{ isPending?: boolean; error?: string }>({});
  const signIn = useCallback(
    ({ operator = "", token = "" }: Partial<Credentials>) => {
      setState({ isPending: true });
      openSession({ operator, token }).then(onSignIn, (error) => {
        const isUnauthorized = error instanceof RequestError && error.status === 401;
        setState({ error: isUnauthorized ? "The token is not valid." : formatError(error) });
      });
    },
    [onSignIn],
  );
  useEffect(() => {
    if (stored.token) signIn(stored);
  }, [stored, signIn]);

  return (
    <form class="sign-in" onSubmit={(event) => signIn(readSubmission(event))}>
      <h1>Zomara</h1>
      <TextField
        label="Your name, for the audit trail"
        name="operator"
        defaultValue={stored.operator}
        pattern=".*\S.*"
        maxLength={40}
        required
        autofocus
      />
      <TextField
        label="Viewer or operator token"
        name="token"
        type="password"
        defaultValue={stored.token}
        pattern="[ -~]+"
        required
      />
      {state.error && (
        <p class="badge warning" role="alert">
          {state.error}
        </p>
      )}
      <button class="primary" disabled={state.isPending}>
        Sign in
      </button>
    </form>
  );
}
