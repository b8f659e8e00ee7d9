# Predicting the demand for blocks

## Problem

A step to 5,000 connections/s uses a floor of 64 ports in 13 ms. A rate averaged over even 100 ms is too late,
and a fixed spare block for each of a region's 50,000 pools wastes ports.

## Design

Headroom is proportional to two decaying counts of connections to the busiest destination: 8 times a count that
halves every 34 ms, and 2 times one that halves every 1.07 s. The first requests a block after 6 connections,
1.2 ms into the step. The second covers a change of leader, and is dropped under pressure. Counts are gross,
not net of expired holds: at a 60 s hold that costs under 7% more ports, and needs no work at expiry.

With 10 ms grants in virtual time no connection of the step waits (`DemandTest.StepFromIdleWaitsForNoGrant`).

## What failed, and trade-offs

- Demand was recomputed when a block arrived, before the waiting packets had been sent. They were counted on
  top of the new block, so each first grant caused a second. In the oversubscribed scenario that refused 1.7% of
  the connections; sending first brought it to 0.
- The leader commits requests ahead of need 30 ms apart, so their p99 is 30-50 ms against a target of 10.
  Scaling that interval with the number of active gateways (0.3 ms each) gave 7.5-15 ms in the step, but
  quadrupled the commits, raised controller and store from 0.66 to 1.35 cores, and did not improve set-up p99
  (3.2-4.2 ms before, 3.3-7.0 after, shared machine). It was not kept.

The trend factor is now 3, and urgency has its own test: see control-plane-cost.md.
