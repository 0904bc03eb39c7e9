/**
 * A deterministic simulation of whole clusters. The real client core, cache and server core run on
 * one thread under a seeded scheduler; the network, disks, clocks and replicated log are simulated.
 * Everything in a run belongs to the thread that calls {@link
 * dev.tidemark.testkit.simulation.Simulation#run}, and follows from its seed.
 */
package dev.tidemark.testkit.simulation;
