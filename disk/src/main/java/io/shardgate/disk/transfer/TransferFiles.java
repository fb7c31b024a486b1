package io.shardgate.disk.transfer;

import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.disk.file.FileDeleter;
import io.shardgate.disk.store.Checkpoints;
import java.nio.file.Path;
import java.util.function.Supplier;

/** The parts of a disk that the transfer service uses. */
public record TransferFiles(
        Path temporaryDirectory,
        Checkpoints checkpoints,
        FileDeleter deleter,
        InterruptedCopies interruptedCopies,
        Supplier<VolumeSpace> volumeSpace,
        DescriptorBudget descriptorBudget) {}
