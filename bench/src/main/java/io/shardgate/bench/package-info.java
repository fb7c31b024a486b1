/**
 * The interface between the benchmarks and the command line that mounts them. It is the lowest layer of the module, so its
 * commands load their executions as services. tools/measure.py runs this jar under the command line of release 0.1.0, which
 * links to {@code BenchCommand}, {@code VerifyCommand}, {@code ClusterControl} and {@code ByteSize}; those must keep their names.
 */
package io.shardgate.bench;
