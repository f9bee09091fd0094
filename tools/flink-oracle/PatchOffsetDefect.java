import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.flink.shaded.asm9.org.objectweb.asm.ClassReader;
import org.apache.flink.shaded.asm9.org.objectweb.asm.ClassVisitor;
import org.apache.flink.shaded.asm9.org.objectweb.asm.ClassWriter;
import org.apache.flink.shaded.asm9.org.objectweb.asm.MethodVisitor;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Opcodes;

/**
 * Rewrites a copy of flink-table-runtime in place so that window buffers are checked at every watermark.
 * This removes the row loss in section 10 of docs/flink-semantics.md.
 */
public final class PatchOffsetDefect {
    public static void main(String[] arguments) throws Exception {
        try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]))) {
            Path classFile = jar.getPath("org/apache/flink/table/runtime/util/TimeWindowUtil.class");
            ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
            new ClassReader(Files.readAllBytes(classFile)).accept(new ClassVisitor(Opcodes.ASM9, writer) {
                @Override
                public MethodVisitor visitMethod(
                        int access, String name, String descriptor, String signature, String[] exceptions) {
                    MethodVisitor method = super.visitMethod(access, name, descriptor, signature, exceptions);
                    if (!name.equals("getNextTriggerWatermark")) {
                        return method;
                    }
                    // Return the first parameter, the current watermark.
                    method.visitCode();
                    method.visitVarInsn(Opcodes.LLOAD, 0);
                    method.visitInsn(Opcodes.LRETURN);
                    method.visitMaxs(0, 0);
                    method.visitEnd();
                    return null;
                }
            }, 0);
            Files.write(classFile, writer.toByteArray());
        }
    }
}
