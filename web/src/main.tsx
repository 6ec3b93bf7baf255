import "uplot/dist/uPlot.min.css";
import "./styles/base.css";
import "./styles/layout.css";
import "./styles/panels.css";
import { render } from "preact";
import { useCallback, useState } from "preact/hooks";
import { CommandProvider } from "./commands";
import { SignInPage } from "./pages/sign_in";
import { registerServiceWorker } from "./service_worker_registration";
import { clearToken, type Session, SessionContext } from "./session";
import { Shell } from "./shell";

function App() {
  const [session, setSession] = useState<Session>();
  const [signOutCause, setSignOutCause] = useState<string>();
  const signOut = useCallback((cause?: string) => {
    setSignOutCause(cause);
    clearToken();
    setSession(undefined);
  }, []);
  if (!session) return <SignInPage signOutCause={signOutCause} onSignIn={setSession} />;
  return (
    <SessionContext.Provider value={session}>
      <CommandProvider>
        <Shell onSignOut={signOut} />
      </CommandProvider>
    </SessionContext.Provider>
  );
}

// After the first click of a double click, another button can be under the pointer.
document.addEventListener(
  "click",
  (event) => {
    if (event.detail < 2 || !(event.target as Element).closest("button")) return;
    event.preventDefault();
    event.stopPropagation();
  },
  { capture: true },
);

registerServiceWorker();
render(<App />, document.getElementById("app")!);
