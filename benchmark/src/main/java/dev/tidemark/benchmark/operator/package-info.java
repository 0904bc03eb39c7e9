/** The operator's long jobs, as {@code tidemark bench jobs} runs them on a populated cluster. */
package dev.tidemark.benchmark.operator;
