package io.shardgate.cli;

import io.shardgate.cli.process.JvmOptions;
import io.shardgate.cli.process.MembersOption;
import io.shardgate.cli.process.ResourceOptions;
import io.shardgate.cli.process.Role;
import io.shardgate.cli.text.CliException;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Prints the JVM options for a command line, one per line. The launcher then replaces itself with that JVM. */
public final class JvmOptionsPrinter {
    private static final String LINE_PREFIX = "shardgate-jvm-option=";

    private JvmOptionsPrinter() {}

    public static void main(String[] arguments) {
        Stream.of(Role.values())
                .filter(role -> role.getCommandName().equals(arguments[0]))
                .findFirst()
                .map(role -> listServerOptions(role, arguments))
                .orElseGet(() -> JvmOptions.listBenchOptions(arguments[0].equals("bench")))
                .forEach(option -> System.out.println(LINE_PREFIX + option));
    }

    private static List<String> listServerOptions(Role role, String[] arguments) {
        ResourceOptions options = new ResourceOptions();
        MembersOption members = new MembersOption();
        try {
            new CommandLine(options)
                    .addMixin("members", members)
                    .setUnmatchedArgumentsAllowed(true)
                    .parseArgs(arguments);
            return JvmOptions.listServerOptions(role, options.resolveResources(role, members.getMemberCount()));
        } catch (CommandLine.ParameterException | CliException exception) {
            // The command itself reports the invalid option.
            return JvmOptions.listServerOptions(role, new ResourceOptions().resolveResources(role, 1));
        }
    }
}
