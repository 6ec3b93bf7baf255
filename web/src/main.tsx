import "uplot/dist/uPlot.min.css";
import "./styles/base.css";
import "./styles/layout.css";
import "./styles/panels.css";
import { render } from "preact";
import { useCallback, useState } from "preact/hooks";
import { CommandProvider } from "./commands";
import { SignInPage } from "./pages/sign_in";
import { clearToken, type Session, SessionContext } from "./session";
import { Shell } from "./shell";

function App() {
  const [session, setSession] = useState<Session>();
  const signOut = useCallback(() => {
    clearToken();
    setSession(undefined);
  }, []);
  if (!session) return <SignInPage onSignIn={setSession} />;
  return (
    <SessionContext.Provider value={session}>
      <CommandProvider>
        <Shell onSignOut={signOut} />
      </CommandProvider>
    </SessionContext.Provider>
  );
}

render(<App />, document.getElementById("app")!);
