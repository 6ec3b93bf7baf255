import type { RefObject } from "preact";
import { useLayoutEffect, useState } from "preact/hooks";

/** Longer than an operator takes to notice that an item has moved. */
const STABLE_DURATION_MS = 1_000;

/** True once `element` has kept its offset in its parent for `STABLE_DURATION_MS`. */
export function useIsPositionStable(element: RefObject<HTMLElement>) {
  const [position, setPosition] = useState({ offsetPx: NaN, isStable: false });
  const { offsetPx, isStable } = position;
  function measureOffset() {
    const { offsetTop, parentElement } = element.current!;
    const measuredPx = offsetTop - parentElement!.offsetTop;
    if (measuredPx !== offsetPx) setPosition({ offsetPx: measuredPx, isStable: false });
  }
  useLayoutEffect(measureOffset);
  useLayoutEffect(() => {
    const timer = setTimeout(() => setPosition({ offsetPx, isStable: true }), STABLE_DURATION_MS);
    return () => clearTimeout(timer);
  }, [offsetPx]);
  return isStable;
}
