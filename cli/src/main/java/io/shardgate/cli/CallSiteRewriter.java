package io.shardgate.cli;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;

import java.io.IOException;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the {@code invokedynamic} of each type switch, and of each record's {@code equals} and {@code hashCode}, by an ordinary
 * method. The JVM generates classes at the first call of such an instruction, which stalls an event loop for 2 to 6 ms, and no class
 * archive holds those classes. The build runs this on the launcher's jars; see journal/first-move.md.
 */
public final class CallSiteRewriter {
    private static final String METHOD_PREFIX = "callSite$";
    private static final ClassDesc OBJECTS = ClassDesc.of("java.util.Objects");

    private final ClassModel model;
    private final List<InvokeDynamicInstruction> replacedCalls = new ArrayList<>();

    private CallSiteRewriter(ClassModel model) {
        this.model = model;
    }

    /** The argument is the directory of the jars. */
    public static void main(String[] arguments) throws IOException {
        List<Path> jars = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(Path.of(arguments[0]), "shardgate-*.jar")) {
            entries.forEach(jars::add);
        }
        for (Path jar : jars) {
            try (FileSystem archive = FileSystems.newFileSystem(jar);
                    Stream<Path> paths = Files.walk(archive.getPath("/"))) {
                for (Path path :
                        paths.filter(each -> each.toString().endsWith(".class")).toList()) {
                    Files.write(path, rewriteClass(Files.readAllBytes(path)));
                }
            }
        }
    }

    static byte[] rewriteClass(byte[] classBytes) {
        CallSiteRewriter rewriter = new CallSiteRewriter(ClassFile.of().parse(classBytes));
        return ClassFile.of()
                .transformClass(
                        rewriter.model,
                        ClassTransform.transformingMethodBodies(
                                        CallSiteRewriter::hasReplaceableCall, rewriter::replaceCall)
                                .andThen(ClassTransform.endHandler(rewriter::addMethods)));
    }

    private static boolean hasReplaceableCall(MethodModel method) {
        return method.code().stream()
                .flatMap(code -> code.elementStream())
                .anyMatch(element -> element instanceof InvokeDynamicInstruction call && findGenerator(call) != null);
    }

    private void replaceCall(CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeDynamicInstruction call && findGenerator(call) != null) {
            code.invokestatic(
                    model.thisClass().asSymbol(),
                    METHOD_PREFIX + replacedCalls.size(),
                    call.typeSymbol(),
                    model.flags().has(AccessFlag.INTERFACE));
            replacedCalls.add(call);
        } else {
            code.with(element);
        }
    }

    private void addMethods(ClassBuilder builder) {
        for (int index = 0; index < replacedCalls.size(); index++) {
            builder.withMethodBody(
                    METHOD_PREFIX + index,
                    replacedCalls.get(index).typeSymbol(),
                    ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC,
                    findGenerator(replacedCalls.get(index)));
        }
    }

    /** Returns null for any other call site, including a switch with a constant or a primitive type as a label. */
    private static @Nullable Consumer<CodeBuilder> findGenerator(InvokeDynamicInstruction call) {
        List<ConstantDesc> arguments = call.bootstrapArgs();
        return switch (call.bootstrapMethod().owner().displayName() + "."
                + call.name().stringValue()) {
            case "ObjectMethods.equals" ->
                code -> generateEquals(code, (ClassDesc) arguments.getFirst(), listFields(call));
            case "ObjectMethods.hashCode" -> code -> generateHashCode(code, listFields(call));
            case "SwitchBootstraps.typeSwitch" ->
                !call.typeSymbol().parameterType(0).isPrimitive()
                                && arguments.stream()
                                        .allMatch(label -> label instanceof ClassDesc type && !type.isPrimitive())
                        ? code -> generateTypeSwitch(code, arguments)
                        : null;
            default -> null;
        };
    }

    /** The method returns the index of the first matching label from its second parameter on, or -1 for null. */
    private static void generateTypeSwitch(CodeBuilder code, List<ConstantDesc> labels) {
        Label nonNull = code.newLabel();
        code.aload(0).ifnonnull(nonNull).iconst_m1().ireturn().labelBinding(nonNull);
        for (int index = 0; index < labels.size(); index++) {
            Label mismatch = code.newLabel();
            code.iload(1).loadConstant(index).if_icmpgt(mismatch);
            code.aload(0).instanceOf((ClassDesc) labels.get(index)).ifeq(mismatch);
            code.loadConstant(index).ireturn().labelBinding(mismatch);
        }
        code.loadConstant(labels.size()).ireturn();
    }

    private static void generateEquals(CodeBuilder code, ClassDesc recordType, List<DirectMethodHandleDesc> fields) {
        Label unequal = code.newLabel();
        code.aload(1).instanceOf(recordType).ifeq(unequal);
        for (DirectMethodHandleDesc field : fields) {
            ClassDesc type = field.invocationType().returnType();
            code.aload(0).getfield(recordType, field.methodName(), type);
            code.aload(1).checkcast(recordType).getfield(recordType, field.methodName(), type);
            if (type.isPrimitive()) {
                code.invokestatic(getWrapperType(type), "compare", MethodTypeDesc.of(CD_int, type, type))
                        .ifne(unequal);
            } else {
                code.invokestatic(OBJECTS, "equals", MethodTypeDesc.of(CD_boolean, CD_Object, CD_Object))
                        .ifeq(unequal);
            }
        }
        code.iconst_1().ireturn().labelBinding(unequal).iconst_0().ireturn();
    }

    private static void generateHashCode(CodeBuilder code, List<DirectMethodHandleDesc> fields) {
        code.iconst_0();
        for (DirectMethodHandleDesc field : fields) {
            ClassDesc type = field.invocationType().returnType();
            code.loadConstant(31).imul().aload(0).getfield(field.owner(), field.methodName(), type);
            if (type.isPrimitive()) {
                code.invokestatic(getWrapperType(type), "hashCode", MethodTypeDesc.of(CD_int, type));
            } else {
                code.invokestatic(OBJECTS, "hashCode", MethodTypeDesc.of(CD_int, CD_Object));
            }
            code.iadd();
        }
        code.ireturn();
    }

    /** The getters follow the record's class and the names of its components. */
    private static List<DirectMethodHandleDesc> listFields(InvokeDynamicInstruction call) {
        return call.bootstrapArgs().stream()
                .skip(2)
                .map(DirectMethodHandleDesc.class::cast)
                .toList();
    }

    private static ClassDesc getWrapperType(ClassDesc primitiveType) {
        Class<?> primitiveClass = Class.forPrimitiveName(primitiveType.displayName());
        return ClassDesc.of(
                MethodType.methodType(primitiveClass).wrap().returnType().getName());
    }
}
