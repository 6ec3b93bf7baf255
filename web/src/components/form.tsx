import type { ComponentChildren, JSX } from "preact";
import { useContext, useRef, useState } from "preact/hooks";
import { type Command, useSubmitCommand } from "../commands";
import type { FormValues, NumberSpecification } from "../form_values";
import { formatError } from "../format";
import { CommandRolesContext, useSession } from "../session";

/** Cancels the browser's own submission, and returns the values. */
export function readSubmission(event: JSX.TargetedSubmitEvent<HTMLFormElement>): FormValues {
  event.preventDefault();
  const entries = [...new FormData(event.currentTarget)].map(
    ([name, value]) => [name, (value as string).trim()] as const,
  );
  return Object.fromEntries(entries.filter(([, value]) => value !== ""));
}

/** Returns a function that tests whether `form` is still mounted with its present values. */
export function makeUnchangedCheck(form: HTMLFormElement) {
  const serializeValues = () => JSON.stringify([...new FormData(form)]);
  const expected = serializeValues();
  return () => form.isConnected && serializeValues() === expected;
}

type FieldProps = { label: string } & JSX.IntrinsicElements["input"];

export function TextField({ label, ...input }: FieldProps) {
  return (
    <label class="field">
      {label}
      <input autocomplete="off" {...input} />
    </label>
  );
}

export function FeedersField({ defaultValue }: { defaultValue?: string }) {
  return (
    <TextField label="Feeders, separated by commas" name="feeders" defaultValue={defaultValue} />
  );
}

/** A browser's own number input drops a comma, which would turn "2,5" into 25. */
export function NumberField({
  field: { name, label, unit, zeroEffect },
}: {
  field: NumberSpecification;
}) {
  const text = label + (unit ? ` in ${unit}` : "") + (zeroEffect ? ` (0 ${zeroEffect})` : "");
  return <TextField label={text} name={name} inputMode="decimal" />;
}

interface SelectFieldProps {
  label: string;
  name?: string;
  value?: string;
  isRequired?: boolean;
  /** Pairs of a value and its text. The first is the default. */
  options: [string, string][];
  onSelect?: (value: string) => void;
}

export function SelectField({
  label,
  name,
  value,
  isRequired,
  options,
  onSelect,
}: SelectFieldProps) {
  return (
    <label class="field">
      {label}
      <select
        name={name}
        value={value}
        required={isRequired}
        onChange={(event) => onSelect?.(event.currentTarget.value)}
      >
        {options.map(([value, text]) => (
          <option key={value} value={value}>
            {text}
          </option>
        ))}
      </select>
    </label>
  );
}

/** A button that is disabled for a role that may not send its command. */
function OperatorButton({ disabled, ...button }: JSX.IntrinsicElements["button"]) {
  const roles = useContext(CommandRolesContext);
  const canOperate = roles.includes(useSession().role);
  return (
    <button
      {...button}
      disabled={disabled || !canOperate}
      title={canOperate ? undefined : `Needs an ${roles.join(" or ")} account`}
    />
  );
}

export function CommandButton({
  command,
  label,
  isDisabled,
}: {
  command: Command;
  label: string;
  isDisabled?: boolean;
}) {
  const submitCommand = useSubmitCommand();
  return (
    <OperatorButton type="button" disabled={isDisabled} onClick={() => submitCommand(command)}>
      {label}
    </OperatorButton>
  );
}

interface FormProps {
  /** An error that it throws is shown below the fields. */
  onSubmit: (values: FormValues, form: HTMLFormElement) => void | Promise<void>;
  /** Called when a field is edited or the form is reset. */
  onEdit?: () => void;
  children: ComponentChildren;
}

export function Form({ onSubmit, onEdit, children }: FormProps) {
  const [error, setError] = useState<string>();
  async function submitForm(event: JSX.TargetedSubmitEvent<HTMLFormElement>) {
    try {
      await onSubmit(readSubmission(event), event.currentTarget);
    } catch (error) {
      setError(formatError(error));
    }
  }
  function handleEdit() {
    setError(undefined);
    onEdit?.();
  }
  return (
    <form
      class="fields"
      onInput={handleEdit}
      onReset={handleEdit}
      onSubmit={(event) => void submitForm(event)}
    >
      {children}
      {error && (
        <p class="badge warning" role="alert">
          {error}
        </p>
      )}
    </form>
  );
}

interface CommandFormProps {
  submitLabel: string;
  makeCommand: (values: FormValues) => Command | Promise<Command>;
  children: ComponentChildren;
}

/** Its fields are cleared when the command is accepted, unless they were edited since. */
export function CommandForm({ submitLabel, makeCommand, children }: CommandFormProps) {
  const submitCommand = useSubmitCommand();
  const isDuplicate = useRef<() => boolean>(() => false);
  async function submitValues(values: FormValues, form: HTMLFormElement) {
    const isUnchanged = makeUnchangedCheck(form);
    const command = await makeCommand(values);
    if (!isUnchanged() || isDuplicate.current()) return;
    // A confirmation dialog is modal, so it already prevents a second submission.
    let isSending = !command.confirmation;
    isDuplicate.current = () => isSending && isUnchanged();
    const onAccepted = () => {
      if (!isUnchanged()) return;
      form.reset();
      command.onAccepted?.();
    };
    submitCommand({ ...command, onAccepted, onOutcome: () => (isSending = false) });
  }
  return (
    <Form onSubmit={submitValues}>
      {children}
      <OperatorButton class="primary">{submitLabel}</OperatorButton>
    </Form>
  );
}
