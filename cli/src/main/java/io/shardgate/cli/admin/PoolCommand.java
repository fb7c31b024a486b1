package io.shardgate.cli.admin;

import io.shardgate.cli.process.PoolConverter;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.PoolSpecification;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "pool", description = "Add pools of shards, and bind them to regions.")
public final class PoolCommand {
    @Command(
            name = "add",
            description = "Add a pool for the hash tags that start with @NAME:, and wait until it is served.")
    void addPool(
            @Parameters(paramLabel = "NAME", description = "The name, which cannot change.") String name,
            @Option(
                            names = "--shards",
                            required = true,
                            paramLabel = "N",
                            description = "Its shard count, which cannot change.")
                    int shardCount,
            @Option(
                            names = "--region",
                            paramLabel = "REGION",
                            defaultValue = "any",
                            converter = PoolConverter.RegionConverter.class,
                            description = "Create the shards in this region, and bind the pool to it. Default: any.")
                    String region,
            @Mixin AdminOptions admin) {
        admin.executeAndPrint(new AdminCommand.AddPool(new PoolSpecification(name, shardCount, region)));
    }

    @Command(name = "bind", description = "Restrict a pool to a region, and wait until its shards have moved there.")
    void bindPool(
            @Parameters(paramLabel = "NAME", description = "The pool.") String name,
            @Option(
                            names = "--region",
                            required = true,
                            paramLabel = "REGION",
                            converter = PoolConverter.RegionConverter.class,
                            description = "The region, or 'any' to lift the restriction.")
                    String region,
            @Mixin AdminOptions admin) {
        admin.executeAndPrint(new AdminCommand.BindPool(name, region));
    }
}
