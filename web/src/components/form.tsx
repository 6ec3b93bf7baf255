import type { ComponentChildren, JSX } from "preact";
import { type Command, useSubmitCommand } from "../commands";
import { useSession } from "../session";

/** The trimmed values of a form's fields. An empty field is absent. */
export type FormValues = Partial<Record<string, string>>;

/** Cancels the browser's own submission, and returns the values. */
export function readSubmission(event: JSX.TargetedSubmitEvent<HTMLFormElement>): FormValues {
  event.preventDefault();
  const entries = [...new FormData(event.currentTarget)].map(
    ([name, value]) => [name, (value as string).trim()] as const,
  );
  return Object.fromEntries(entries.filter(([, value]) => value !== ""));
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

export function NumberField(props: FieldProps) {
  return <TextField type="number" step="any" min={0} {...props} />;
}

interface SelectFieldProps {
  label: string;
  name?: string;
  isRequired?: boolean;
  /** Pairs of a value and its text. The first is the default. */
  options: [string, string][];
  onSelect?: (value: string) => void;
}

export function SelectField({ label, name, isRequired, options, onSelect }: SelectFieldProps) {
  return (
    <label class="field">
      {label}
      <select
        name={name}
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

/** A button that is disabled for a viewer. */
function OperatorButton({ disabled, ...button }: JSX.IntrinsicElements["button"]) {
  const { canOperate } = useSession();
  return (
    <button
      {...button}
      disabled={disabled || !canOperate}
      title={canOperate ? undefined : "Needs the operator token"}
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

interface CommandFormProps {
  submitLabel: string;
  makeCommand: (values: FormValues) => Command;
  children: ComponentChildren;
}

export function CommandForm({ submitLabel, makeCommand, children }: CommandFormProps) {
  const submitCommand = useSubmitCommand();
  return (
    <form class="fields" onSubmit={(event) => submitCommand(makeCommand(readSubmission(event)))}>
      {children}
      <OperatorButton class="primary">{submitLabel}</OperatorButton>
    </form>
  );
}
