package io.shardgate.cli;

import io.shardgate.bench.ByteSize;
import io.shardgate.cli.admin.BackupCommand;
import io.shardgate.cli.admin.BalancerCommand;
import io.shardgate.cli.admin.BenchCommands;
import io.shardgate.cli.admin.ChangesCommand;
import io.shardgate.cli.admin.ClusterCommand;
import io.shardgate.cli.admin.FaultCommand;
import io.shardgate.cli.admin.GroupCommand;
import io.shardgate.cli.admin.HotKeysCommand;
import io.shardgate.cli.admin.LargeKeysCommand;
import io.shardgate.cli.admin.LocateCommand;
import io.shardgate.cli.admin.MoveCommand;
import io.shardgate.cli.admin.NodeCommand;
import io.shardgate.cli.admin.PoolCommand;
import io.shardgate.cli.admin.ShardCommand;
import io.shardgate.cli.admin.SplitCommand;
import io.shardgate.cli.admin.StatusCommand;
import io.shardgate.cli.admin.TransferCommands;
import io.shardgate.cli.local.DemoCommand;
import io.shardgate.cli.process.ServerCommand;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.cli.text.Units;
import io.shardgate.core.codec.UnsupportedFormatException;
import io.shardgate.core.runtime.Release;
import io.shardgate.transport.HostNames;
import io.shardgate.transport.HostPort;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of the {@code shardgate} command. */
@Command(
        name = "shardgate",
        description = "A shard router and storage tier for player data, with live shard moves.",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        versionProvider = ShardgateCommand.class,
        sortOptions = false,
        sortSynopsis = false,
        abbreviateSynopsis = true,
        usageHelpWidth = 100)
public final class ShardgateCommand implements CommandLine.IVersionProvider, DemoCommand.CommandLineExecutor {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            StatusCommand.class,
            LocateCommand.class,
            HotKeysCommand.class,
            LargeKeysCommand.class,
            MoveCommand.class,
            SplitCommand.class,
            BalancerCommand.class,
            PoolCommand.class,
            GroupCommand.class,
            NodeCommand.class,
            ShardCommand.class,
            BackupCommand.class,
            ChangesCommand.class,
            TransferCommands.ImportCommand.class,
            TransferCommands.ExportCommand.class,
            FaultCommand.class,
            BenchCommands.ClusterBenchCommand.class,
            BenchCommands.ClusterVerifyCommand.class,
            ServerCommand.CoordinatorCommand.class,
            ServerCommand.StorageCommand.class,
            ServerCommand.RouterCommand.class);

    public static void main(String[] arguments) {
        HostNames.disableCache();
        // Otherwise numbers in file names, logs and reports would have the digits of the user's locale, in libraries
        // too.
        Locale.setDefault(Locale.ROOT);
        int exitCode = new ShardgateCommand().executeCommandLine(arguments);
        if (exitCode == ExitCode.OK && System.out.checkError()) {
            System.err.println(
                    "shardgate: the command has run, but its report could not be written to the standard output");
            exitCode = ExitCode.SOFTWARE;
        }
        System.exit(exitCode);
    }

    @Override
    public int executeCommandLine(String... arguments) {
        // Reflecting over the other subcommands would add to the startup time of every command.
        List<Class<?>> namedCommands = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        CommandLine commandLine = new CommandLine(this);
        (namedCommands.isEmpty() ? SUBCOMMANDS : namedCommands).forEach(commandLine::addSubcommand);
        return commandLine
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, Units::parseDuration)
                .registerConverter(ByteSize.class, text -> new ByteSize(Units.parseSize(text)))
                .registerConverter(HostPort.class, ShardgateCommand::parseAddress)
                .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
                .setExecutionExceptionHandler((exception, failedCommand, _) -> reportFailure(exception, failedCommand))
                .setExecutionStrategy(ShardgateCommand::executeLastCommand)
                .execute(arguments);
    }

    @Override
    public String[] getVersion() {
        return new String[] {"shardgate " + Release.VERSION};
    }

    /**
     * Refuses an argument with bytes that the JVM could not decode, which would name another key or file, and an option before a
     * subcommand, as in {@code move --dir D list}, which picocli would ignore.
     */
    private static int executeLastCommand(ParseResult result) {
        for (int index = 0; index < result.originalArgs().size(); index++) {
            if (result.originalArgs().get(index).indexOf('\uFFFD') >= 0) {
                throw new ParameterException(
                        result.commandSpec().commandLine(),
                        "argument " + (index + 1)
                                + " is not valid text in the current locale; pass it in UTF-8, and set LC_ALL=C.UTF-8");
            }
        }
        for (ParseResult parent = result; parent.hasSubcommand(); parent = parent.subcommand()) {
            CommandSpec subcommand = parent.subcommand().commandSpec();
            for (OptionSpec option : parent.matchedOptions()) {
                if (!option.usageHelp() && !option.versionHelp()) {
                    throw new ParameterException(
                            subcommand.commandLine(),
                            "option " + option.longestName() + " must follow the subcommand '" + subcommand.name()
                                    + "'");
                }
            }
        }
        return new CommandLine.RunLast().execute(result);
    }

    private static HostPort parseAddress(String text) {
        try {
            return HostPort.parseAddress(text);
        } catch (IllegalArgumentException exception) {
            throw new TypeConversionException(exception.getMessage());
        }
    }

    private static int reportUsageError(ParameterException exception) {
        CommandLine command = exception.getCommandLine();
        PrintWriter error = command.getErr();
        error.println("shardgate: " + exception.getMessage());
        UnmatchedArgumentException.printSuggestions(exception, error);
        error.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
        return ExitCode.USAGE;
    }

    private static int reportFailure(Exception exception, CommandLine command) {
        ProgressLine.TERMINAL.eraseLine();
        switch (exception) {
            // Its message is only the file's name.
            case FileSystemException _ -> command.getErr().println("shardgate: " + exception);
            case CliException _,
                    UnsupportedFormatException _,
                    IllegalArgumentException _,
                    IOException _,
                    UncheckedIOException _ -> command.getErr().println("shardgate: " + exception.getMessage());
            default -> exception.printStackTrace(command.getErr());
        }
        return ExitCode.SOFTWARE;
    }
}
