/** Encodes tagged records for the network and the disk. docs/formats.md describes the encoding. */
package io.shardgate.core.codec;
