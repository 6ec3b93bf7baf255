# Hosts that start with the same wrong UTC

**Problem.** A host kept its sample clock once any other host had shared it. Hosts with one wrong time source therefore kept a wrong date, after
UTC was corrected, until somebody restarted them. See [wrong-utc-at-start.md](bugs/wrong-utc-at-start.md).

| Option | Result |
|---|---|
| Slew or step to any UTC | One faulty time source takes a healthy host out of the fleet |
| Reset when the PMUs agree with the new UTC | One GPS receiver can step both |
| Reset if the host's own PMUs have never agreed with its sample clock | A server host has no PMU, so the fleet would split |
| **Reset unless a PMU of any host with this clock has ever agreed with it** | Chosen |

A working fleet is confirmed within a second of its start, so a later step of UTC never restarts it. Gateways ask each other, and no
coordinator takes part. A fleet that is never confirmed has never had a PMU on its date, so its restart costs little.

If the PMUs started with the same wrong time, the inputs are those of a healthy fleet whose time source has stepped. It keeps its clock,
protects the grid, and raises `device_host_fault`.
